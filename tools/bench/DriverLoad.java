// Writes positions with the Apache Java driver at its default settings, and prints the rate.
//
// The tables are those of `tabletdb bench`. After `make drivers`:
//   java -cp 'build/drivers/java/*' tools/bench/DriverLoad.java HOST CONCURRENCY SECONDS
import com.datastax.oss.driver.api.core.CqlSession;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

public class DriverLoad {
  private static final int VEHICLE_COUNT = 200_000;
  private static final double ZIPF_EXPONENT = 0.7;
  private static final int THREAD_COUNT = 3;

  public static void main(String[] arguments) {
    int concurrency = Integer.parseInt(arguments[1]);
    int seconds = Integer.parseInt(arguments[2]);
    try (CqlSession session =
        CqlSession.builder()
            .addContactPoint(new InetSocketAddress(arguments[0], 9042))
            .withLocalDatacenter("datacenter1")
            .build()) {
      var insert =
          session.prepare(
              "INSERT INTO fleet.positions (vehicle_id, day, ts, lat, lon, speed, heading, fuel, odometer)"
                  + " VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)");
      var permits = new Semaphore(concurrency);
      var successCount = new LongAdder();
      var failureCount = new LongAdder();
      long endTime = System.nanoTime() + seconds * 1_000_000_000L;
      IntStream.range(0, THREAD_COUNT).parallel().forEach(threadIndex -> {
        var random = ThreadLocalRandom.current();
        for (long index = threadIndex; System.nanoTime() < endTime; index += THREAD_COUNT) {
          permits.acquireUninterruptibly();
          long vehicle = (long) (VEHICLE_COUNT * Math.pow(random.nextDouble(), 1 / (1 - ZIPF_EXPONENT)));
          // `tabletdb bench` never writes day 0.
          var statement =
              insert.bind(vehicle, 0, Instant.ofEpochMilli(index), random.nextDouble(90), random.nextDouble(180),
                  random.nextFloat(120), (short) random.nextInt(360), random.nextFloat(100), index);
          session.executeAsync(statement).whenComplete((result, error) -> {
            (error == null ? successCount : failureCount).increment();
            permits.release();
          });
        }
      });
      permits.acquireUninterruptibly(concurrency);
      System.out.printf("%d writes/s, %d failed%n", successCount.sum() / seconds, failureCount.sum());
    }
  }
}
