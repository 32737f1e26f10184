(command -v qemu-storage-daemon && command -v jq || { apt-get update; apt-get install -y --no-install-recommends qemu-system-common qemu-utils jq; }) >/tmp/apt.log 2>&1 &
export CGO_ENABLED=0
(cd ../candidate && go build -trimpath -o bin/ ./cmd/... ./internal/tune/report)
(cd ../start && go build -trimpath -o bin/ ./cmd/...)
wait
