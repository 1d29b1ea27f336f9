// Reads a viewing history from each line of standard input, and prints five videos for a child.
package main

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	_ "google.golang.org/grpc/health" // for the service config's healthCheckConfig
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/resolver"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	genpinv1 "genpin/v1"
)

//go:embed service_config.json
var serviceConfig string

const filterField = 12

// gRPC looks a name up again only when a connection ends, and so would never find an added gateway.
type pollingResolver struct{ resolver.Builder }

func (p pollingResolver) Build(target resolver.Target, conn resolver.ClientConn, options resolver.BuildOptions) (resolver.Resolver, error) {
	names, err := p.Builder.Build(target, conn, options)
	if err == nil {
		go func() {
			for range time.Tick(30 * time.Second) {
				names.ResolveNow(resolver.ResolveNowOptions{})
			}
		}()
	}
	return names, err
}

// Keep one for the life of the process.
func connect(address string) (*grpc.ClientConn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	// By default gRPC waits up to two minutes before it dials a gateway that has been away.
	redial := backoff.DefaultConfig
	redial.MaxDelay = time.Second
	return grpc.DialContext(ctx, "dns:///"+address,
		grpc.WithInsecure(),
		grpc.WithBlock(),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 5 * time.Second}),
		grpc.WithDefaultServiceConfig(serviceConfig),
		grpc.WithResolvers(pollingResolver{resolver.Get("dns")}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 2 * time.Second, PermitWithoutStream: true}))
}

func candidates(ctx context.Context, client genpinv1.CandidatesClient, history []int64) (*genpinv1.CandidatesResponse, error) {
	sent := time.Now()
	response, err := client.GetCandidates(ctx, &genpinv1.CandidatesRequest{
		ItemIds: history,
		Count:   5,
		Filter:  []*genpinv1.Condition{{Attribute: "age_rating", Max: proto.Float64(12)}},
	})
	if err != nil {
		return nil, err
	}
	// After a pause of this process, gRPC may hand over an answer from before a cutover or a takedown.
	if time.Since(sent) > time.Second {
		return nil, status.Error(codes.DeadlineExceeded, "the answer is too old")
	}
	for _, field := range response.AppliedFields {
		if field == filterField {
			return response, nil
		}
	}
	return nil, status.Error(codes.Unimplemented, "the gateway is too old to know filters")
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: feed HOST:PORT")
	}
	conn, err := connect(os.Args[1])
	if err != nil {
		log.Fatalf("no gateway at %s is ready: %v", os.Args[1], err)
	}
	defer conn.Close()
	client := genpinv1.NewCandidatesClient(conn)

	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		var history []int64
		for _, word := range strings.Fields(lines.Text()) {
			id, err := strconv.ParseInt(word, 10, 64)
			if err != nil {
				log.Fatal(err)
			}
			history = append(history, id)
		}
		if response, err := candidates(context.Background(), client, history); err != nil {
			fmt.Println("refused:", err)
		} else {
			fmt.Println("generation", response.Generation, response.ItemIds)
		}
	}
	if err := lines.Err(); err != nil {
		log.Fatal(err)
	}
}
