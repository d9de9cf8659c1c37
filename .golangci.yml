version: "2"

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocritic
    - intrange
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - wastedassign
  settings:
    # Imports point down: see the source layout in docs/internals.md.
    depguard:
      rules:
        platform:
          files: ["**/internal/platform/**", "!$test"]
          list-mode: lax
          deny: &internal [{pkg: github.com/curvato/steadycall/internal/}]
          allow:
            - github.com/curvato/steadycall/internal/platform/
        media:
          files: ["**/internal/media/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/curvato/steadycall/internal/media/
            - github.com/curvato/steadycall/internal/platform/
        transport:
          files: ["**/internal/transport/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/curvato/steadycall/internal/transport/
            - github.com/curvato/steadycall/internal/media/profile
            - github.com/curvato/steadycall/internal/platform/
        wire:
          files: ["**/internal/cluster/wire/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/curvato/steadycall/internal/cluster/roster
            - github.com/curvato/steadycall/internal/ops/quality
            - github.com/curvato/steadycall/internal/media/profile
            - github.com/curvato/steadycall/internal/platform/
            - github.com/curvato/steadycall/internal/media/bwe
        detector:
          files: ["**/internal/sfu/detector/**", "!$test"]
          list-mode: lax
          deny: *internal
          allow:
            - github.com/curvato/steadycall/internal/cluster/liveness
            - github.com/curvato/steadycall/internal/cluster/wire
            - github.com/curvato/steadycall/internal/platform/
        below-roles:
          files: ["**/internal/cluster/**", "**/internal/sdk/**", "**/internal/ops/monitoring/**", "**/internal/ops/webhook/**", "!$test"]
          deny:
            - pkg: github.com/curvato/steadycall/internal/sfu
            - pkg: github.com/curvato/steadycall/internal/gateway
            - pkg: github.com/curvato/steadycall/internal/role
        gateway:
          files: ["**/internal/gateway/**", "!$test"]
          deny:
            - pkg: github.com/curvato/steadycall/internal/sfu
        sfu:
          files: ["**/internal/sfu/**", "!$test"]
          deny:
            - pkg: github.com/curvato/steadycall/internal/gateway
        parts-of-a-node:
          files: ["**/internal/sfu/*/**", "!$test"]
          deny:
            - pkg: github.com/curvato/steadycall/internal/sfu/control
        servers:
          files: ["**/internal/**", "**/client/**", "!**/internal/testbed/**", "!$test"]
          deny:
            - pkg: github.com/curvato/steadycall/internal/testbed
    errcheck:
      exclude-functions:
        - (*github.com/coder/websocket.Conn).CloseNow
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
        - name: error-naming
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
  exclusions:
    presets:
      - std-error-handling
    paths:
      - node_modules

formatters:
  enable:
    - gofmt
    - goimports

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

run:
  allow-parallel-runners: true
