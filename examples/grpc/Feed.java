import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.gson.Gson;
import com.google.gson.reflect.TypeToken;
import genpin.v1.CandidatesGrpc;
import genpin.v1.CandidatesRequest;
import genpin.v1.CandidatesResponse;
import genpin.v1.Condition;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.NameResolver;
import io.grpc.NameResolverRegistry;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.InputStreamReader;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Reads a viewing history from each line of standard input, and prints five videos for a child. */
public final class Feed {
  /** gRPC looks a name up again only when a connection ends, and so would never find an added gateway. */
  static NameResolver.Factory pollingResolver(ScheduledExecutorService timer) {
    return new NameResolver.Factory() {
      @Override
      public NameResolver newNameResolver(URI target, NameResolver.Args args) {
        NameResolver names = NameResolverRegistry.getDefaultRegistry().asFactory().newNameResolver(target, args);
        timer.scheduleWithFixedDelay(() -> args.getSynchronizationContext().execute(names::refresh), 5, 5, SECONDS);
        return names;
      }

      @Override
      public String getDefaultScheme() {
        return "dns";
      }
    };
  }

  /** Keep one for the life of the process. */
  @SuppressWarnings("deprecation")
  static ManagedChannel connect(String address, ScheduledExecutorService timer) {
    var text = new InputStreamReader(Feed.class.getResourceAsStream("/service_config.json"), UTF_8);
    Map<String, ?> serviceConfig = new Gson().fromJson(text, new TypeToken<Map<String, ?>>() {}.getType());
    ManagedChannel channel = ManagedChannelBuilder.forTarget("dns:///" + address)
        .nameResolverFactory(pollingResolver(timer))
        .usePlaintext()
        .defaultServiceConfig(serviceConfig)
        .enableRetry()
        .keepAliveTime(10, SECONDS)
        .keepAliveTimeout(2, SECONDS)
        .keepAliveWithoutCalls(true)
        .build();
    // By default gRPC waits up to two minutes before it dials a gateway that has been away.
    timer.scheduleWithFixedDelay(channel::resetConnectBackoff, 1, 1, SECONDS);
    return channel;
  }

  static CandidatesResponse candidates(CandidatesGrpc.CandidatesBlockingStub stub, List<Long> history) {
    Deadline current = Deadline.after(1, SECONDS);
    CandidatesResponse response =
        stub.getCandidates(
            CandidatesRequest.newBuilder()
                .addAllItemIds(history)
                .setCount(5)
                .addFilter(Condition.newBuilder().setAttribute("age_rating").setMax(12))
                .build());
    // After a pause of this process, gRPC may hand over an answer from before a cutover or a takedown.
    if (current.isExpired()) {
      throw Status.DEADLINE_EXCEEDED.withDescription("the answer is too old").asRuntimeException();
    }
    if (!response.getAppliedFieldsList().contains(CandidatesRequest.FILTER_FIELD_NUMBER)) {
      throw Status.UNIMPLEMENTED.withDescription("the gateway is too old to know filters").asRuntimeException();
    }
    return response;
  }

  public static void main(String[] args) {
    if (args.length != 1) {
      System.err.println("usage: feed HOST:PORT");
      System.exit(1);
    }
    var timer = Executors.newSingleThreadScheduledExecutor();
    ManagedChannel channel = connect(args[0], timer);
    var stub = CandidatesGrpc.newBlockingStub(channel);
    try (var lines = new Scanner(System.in)) {
      while (lines.hasNextLine()) {
        List<Long> history = new Scanner(lines.nextLine()).tokens().map(Long::valueOf).toList();
        try {
          CandidatesResponse response = candidates(stub, history);
          System.out.println("generation " + response.getGeneration() + " " + response.getItemIdsList());
        } catch (StatusRuntimeException refusal) {
          System.out.println("refused: " + refusal.getMessage());
        }
      }
    } finally {
      timer.shutdownNow();
      channel.shutdownNow();
    }
  }
}
