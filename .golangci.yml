version: "2"

run:
  timeout: 10m
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - misspell
    - nolintlint
    - revive
    - unconvert
    - wastedassign
  settings:
    # Each group of internal/ imports only itself and the groups before it: see docs/internals/architecture.md.
    depguard:
      rules:
        base:
          files: ["**/internal/base/**", "!$test"]
          list-mode: lax
          deny: [{ pkg: twindisk/, desc: "see the package groups in docs/internals/architecture.md" }]
          allow:
            - twindisk/internal/base
        platform:
          files: ["**/internal/platform/**", "!$test"]
          list-mode: lax
          deny: [{ pkg: twindisk/, desc: "see the package groups in docs/internals/architecture.md" }]
          allow:
            - twindisk/internal/base
            - twindisk/internal/platform
        storage:
          files: ["**/internal/storage/**", "!$test"]
          list-mode: lax
          deny: [{ pkg: twindisk/, desc: "see the package groups in docs/internals/architecture.md" }]
          allow:
            - twindisk/internal/base
            - twindisk/internal/platform
            - twindisk/internal/storage
        mirror:
          files: ["**/internal/mirror/**", "!$test"]
          list-mode: lax
          deny: [{ pkg: twindisk/, desc: "see the package groups in docs/internals/architecture.md" }]
          allow:
            - twindisk/internal/base
            - twindisk/internal/platform
            - twindisk/internal/storage
            - twindisk/internal/mirror
        control:
          files: ["**/internal/control/**", "!$test"]
          list-mode: lax
          deny: [{ pkg: twindisk/, desc: "see the package groups in docs/internals/architecture.md" }]
          allow:
            - twindisk/internal/base
            - twindisk/internal/platform
            - twindisk/internal/storage
            - twindisk/internal/mirror
            - twindisk/internal/control
        serve:
          files: ["**/internal/serve/**", "!$test"]
          list-mode: lax
          deny: [{ pkg: twindisk/, desc: "see the package groups in docs/internals/architecture.md" }]
          allow:
            - twindisk/internal/base
            - twindisk/internal/platform
            - twindisk/internal/control/admin
            - twindisk/internal/serve
        witness:
          files: ["**/internal/witness/**", "!$test"]
          list-mode: lax
          deny: [{ pkg: twindisk/, desc: "see the package groups in docs/internals/architecture.md" }]
          allow:
            - twindisk/internal/base
            - twindisk/internal/platform
            - twindisk/internal/storage
            - twindisk/internal/mirror
            - twindisk/internal/control
            - twindisk/internal/serve
            - twindisk/internal/witness
        daemon:
          files: ["**/internal/daemon/**", "!$test"]
          list-mode: lax
          deny: [{ pkg: twindisk/, desc: "see the package groups in docs/internals/architecture.md" }]
          allow:
            - twindisk/internal/base
            - twindisk/internal/platform
            - twindisk/internal/storage
            - twindisk/internal/mirror
            - twindisk/internal/control
            - twindisk/internal/serve
            - twindisk/internal/witness
            - twindisk/internal/daemon
    misspell:
      ignore-rules: [cancelled, cancelling]
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{ allowTypesBefore: "*testing.T,testing.TB" }]
        - name: error-naming
        - name: error-return
        - name: errorf
        - name: indent-error-flow
        - name: range
        - name: receiver-naming
        - name: superfluous-else
        - name: time-equal
        - name: unreachable-code
        - name: var-naming
  exclusions:
    # Close, Flush, Remove and printing may leave their errors unchecked.
    presets: [std-error-handling]

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
