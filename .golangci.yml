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
    depguard:
      # Each layer lists what it may import of this module. docs/internals.md has the layout.
      rules:
        platform:
          list-mode: lax
          files: ["**/internal/platform/**", "!$test"]
          deny: [{pkg: github.com/curvato/steadycall/, desc: imports point down}]
          allow:
            - github.com/curvato/steadycall/internal/platform
        media:
          list-mode: lax
          files: ["**/internal/media/**", "!$test"]
          deny: [{pkg: github.com/curvato/steadycall/, desc: imports point down}]
          allow:
            - github.com/curvato/steadycall/protocol
            - github.com/curvato/steadycall/internal/platform
            - github.com/curvato/steadycall/internal/media
        media-layers:
          files: ["**/internal/media/**", "!**/internal/media/forwarder/**", "!$test"]
          deny: [{pkg: github.com/curvato/steadycall/internal/media/forwarder, desc: nothing points back to a room or participant}]
        ingest:
          files: ["**/internal/media/{assembly,capture,connection,frames,ingest,shedding,sizelimit,transmit}/**", "!$test"]
          deny: [{pkg: github.com/curvato/steadycall/internal/media/egress, desc: a track knows its tiles only as an Audience}]
        transport:
          list-mode: lax
          files: ["**/internal/transport/**", "!$test"]
          deny: [{pkg: github.com/curvato/steadycall/, desc: imports point down}]
          allow:
            - github.com/curvato/steadycall/protocol
            - github.com/curvato/steadycall/internal/platform
            - github.com/curvato/steadycall/internal/media
            - github.com/curvato/steadycall/internal/transport
        sdk:
          list-mode: lax
          files: ["**/internal/sdk/**", "!$test"]
          deny: [{pkg: github.com/curvato/steadycall/, desc: imports point down}]
          allow:
            - github.com/curvato/steadycall/protocol
            - github.com/curvato/steadycall/internal/platform
            - github.com/curvato/steadycall/internal/media
            - github.com/curvato/steadycall/internal/transport
            - github.com/curvato/steadycall/internal/sdk
        cluster:
          list-mode: lax
          files: ["**/internal/cluster/**", "!$test"]
          deny: [{pkg: github.com/curvato/steadycall/, desc: imports point down}]
          allow:
            - github.com/curvato/steadycall/protocol
            - github.com/curvato/steadycall/internal/platform
            - github.com/curvato/steadycall/internal/media
            - github.com/curvato/steadycall/internal/transport
            - github.com/curvato/steadycall/internal/pki
            - github.com/curvato/steadycall/internal/cluster
            - github.com/curvato/steadycall/internal/ops/config
            - github.com/curvato/steadycall/internal/sfu/mediaplane
        servers:
          files: ["**/internal/gateway/**", "**/internal/sfu/**", "**/internal/ops/**", "**/internal/role/**", "!$test"]
          deny:
            - {pkg: github.com/curvato/steadycall/internal/testbed, desc: no server code uses the testbed}
            - {pkg: github.com/curvato/steadycall/internal/sdk, desc: no server code uses a client}
        blackbox:
          list-mode: lax
          files: ["**/test/blackbox/checker/**", "**/test/blackbox/record/**", "**/test/blackbox/cluster/**"]
          deny: [{pkg: github.com/curvato/steadycall/, desc: the black-box check shares no code with the product}]
          allow:
            - github.com/curvato/steadycall/test/blackbox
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
