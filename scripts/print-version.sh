#!/bin/sh
# Prints the version of this checkout, in a form that dpkg orders by commit time.
set -eu
cd "$(dirname "$0")/.."
release=$(cat internal/base/version/VERSION)
if commit=$(TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M%S --format=%cd.%h 2>/dev/null); then
	echo "$release+git$commit"
else
	echo "$release"
fi
