# Run `make help` for the targets.
GO ?= go
VERSION ?= $(shell scripts/print-version.sh)
# Extra arguments of `go test`, such as TESTFLAGS='-run TestFailover -v'.
TESTFLAGS ?=
PACKAGES ?= ./...
export PATH := $(CURDIR)/.cache/bin:$(PATH):/usr/sbin:/sbin

.PHONY: build demo test lint bench deb test-tools clean help

build: ## Build static binaries into bin/
	CGO_ENABLED=0 $(GO) build -trimpath -ldflags '-X twindisk/internal/base/version.linked=$(VERSION)' -o bin/ ./cmd/...

demo: build ## Run a pair under load, damage a block, and kill the primary
	bin/twindisk demo

test: test-tools ## Install the test tools, then run every test
	GO='$(GO)' PACKAGES='$(PACKAGES)' scripts/run-tests.sh $(TESTFLAGS)

lint: ## Run go vet, golangci-lint, shellcheck, black and flake8
	scripts/install-test-tools.sh packages linter
	$(GO) vet $(PACKAGES)
	golangci-lint run $(PACKAGES)
	git ls-files -z '*.sh' .ci/run 'packaging/hooks/*-vms' 'packaging/hooks/*-domains' 'packaging/debian/p*' | xargs -0 shellcheck -x
	black --quiet --check --diff --line-length 140 test/knownbugs
	flake8 test/knownbugs

# make exports the variables of its command line, so the scripts see PROFILE and the others.
bench: build ## Run one profile (PROFILE=peak), or compare with QEMU and the targets (ROWS='T1 T2')
	@$(if $(ROWS),bench/compare.sh,bench/run.sh)

deb: build ## Build dist/twindisk_VERSION_ARCH.deb
	packaging/build-deb.sh '$(VERSION)' bin dist

test-tools: ## Install the Debian packages and the guest kernel that the tests need
	scripts/install-test-tools.sh packages promtool kernel

clean: ## Remove bin/ and dist/
	rm -rf bin dist

help: ## List the targets
	@sed -n 's/^\([a-z-]*\):.*## /\1\t/p' Makefile | expand -t 12
