# From the repository's root: docker build --file deploy/Dockerfile --tag steadycall .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /steadycall ./cmd/steadycall && mkdir /empty

FROM scratch
# The public authorities are for webhooks over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /empty /var/lib/steadycall
COPY --from=build /steadycall /usr/local/bin/steadycall
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/steadycall"]
