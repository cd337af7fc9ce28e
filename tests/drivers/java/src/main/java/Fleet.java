import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.data.TupleValue;
import com.datastax.oss.driver.api.core.data.UdtValue;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.Set;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The fleet application for the Apache Java driver. docs/reference/drivers.md has its contract. */
public final class Fleet {
  private static final String NOTES = "inspected ".repeat(200);

  private final CqlSession session;
  private final int day;
  private final UserDefinedType locationType;
  private final Map<String, String> statements = new HashMap<>();

  private Fleet(CqlSession session, int day) throws IOException {
    this.session = session;
    this.day = day;
    KeyspaceMetadata keyspace = session.getMetadata().getKeyspace("fleet").orElseThrow();
    locationType = keyspace.getUserDefinedType("location").orElseThrow();
    checkEqual(locationType.getFieldNames().toString(), "[latitude, longitude]");
    var key = keyspace.getTable("positions").orElseThrow().getPartitionKey();
    checkEqual(key.stream().map(column -> column.getName()).toList().toString(), "[vehicle, day]");
    for (String line : Files.readAllLines(Path.of("statements.txt"))) {
      String[] fields = line.split(": ", 2);
      statements.put(fields[0], fields[1]);
    }
  }

  private static void checkEqual(Object actual, Object expected) {
    if (!expected.equals(actual)) {
      throw new AssertionError("expected " + expected + ", got " + actual);
    }
  }

  /** The session caches prepared statements. */
  private BoundStatement bindStatement(String name, Object... values) {
    return session.prepare(statements.get(name)).bind(values);
  }

  private UdtValue createLocation(double latitude) {
    return locationType.newValue(latitude, (double) day);
  }

  private BoundStatement bindPosition(String vehicle, int second) {
    return bindStatement(
        "insert_position", vehicle, day, Instant.ofEpochSecond(second), createLocation(second + 0.5), second);
  }

  private void checkRows(Statement<?> statement, List<List<?>> expected) {
    List<List<Object>> actual = new ArrayList<>();
    for (Row row : session.execute(statement)) {
      actual.add(IntStream.range(0, row.size()).mapToObj(row::getObject).toList());
    }
    checkEqual(actual, expected);
  }

  private void trackVehicle(String vehicle) {
    UdtValue depot = createLocation(47.5);
    TupleValue axleLoads = DataTypes.tupleOf(DataTypes.INT, DataTypes.INT).newValue(7, day);
    session.execute(
        bindStatement(
            "insert_vehicle", vehicle, depot, Set.of("new"), List.of(1, 2), Map.of("oil", 0.5), axleLoads, NOTES));
    session.execute(bindStatement("update_vehicle", Set.of("cooled", "heavy"), List.of(day), 0.25, vehicle));
    BatchStatement unlogged = BatchStatement.newInstance(BatchType.UNLOGGED);
    for (int second = 0; second < 10; second++) {
      session.execute(bindPosition(vehicle, second));
      unlogged = unlogged.add(bindPosition(vehicle, 10 + second));
    }
    session.execute(unlogged);
    session.execute(
        BatchStatement.newInstance(
            BatchType.LOGGED,
            bindStatement("assign_driver", "Zoë", vehicle, day),
            bindStatement("remove_tags", Set.of("new"), vehicle)));

    Map<String, Double> sensors = Map.of("fuel", 0.25, "oil", 0.5);
    checkRows(
        bindStatement("select_vehicle", vehicle),
        List.of(List.of(depot, Set.of("cooled", "heavy"), List.of(1, 2, day), sensors, axleLoads, NOTES)));
    List<List<?>> positions = new ArrayList<>();
    for (int second = 19; second >= 0; second--) {
      positions.add(List.of(Instant.ofEpochSecond(second), createLocation(second + 0.5), second, "Zoë"));
    }
    checkRows(bindStatement("select_positions", vehicle, day).setPageSize(7), positions);
    session.execute(bindStatement("delete_positions", vehicle, day, Instant.ofEpochSecond(5)));
    checkRows(bindStatement("summarize_positions", vehicle, day), List.of(List.of(15L, 5)));
    Row json = session.execute("SELECT JSON stops FROM fleet.vehicles WHERE id = :id", Map.of("id", vehicle)).one();
    checkEqual(json.getString(0), "{\"stops\": [1, 2, " + day + "]}");
  }

  private void runTransactions(String vehicle) {
    checkEqual(session.execute(bindStatement("register_vehicle", vehicle, "ann")).wasApplied(), true);
    checkRows(bindStatement("register_vehicle", vehicle, "bob"), List.of(List.of(false, vehicle, "ann")));
    BoundStatement transfer = bindStatement("transfer_vehicle", "bob", vehicle, "ann");
    checkEqual(session.execute(BatchStatement.newInstance(BatchType.LOGGED, transfer)).wasApplied(), true);
    checkRows(bindStatement("transfer_vehicle", "eve", vehicle, "ann"), List.of(List.of(false, "bob")));
    checkRows(
        bindStatement("select_owner", vehicle).setConsistencyLevel(ConsistencyLevel.SERIAL), List.of(List.of("bob")));

    session.execute(bindStatement("count_messages", 10L, vehicle));
    session.execute(
        BatchStatement.newInstance(
            BatchType.COUNTER,
            bindStatement("count_messages", 5L, vehicle),
            bindStatement("count_messages", -2L, vehicle)));
    checkRows(bindStatement("select_message_count", vehicle), List.of(List.of(13L)));
  }

  private static SSLContext createSslContext(Path authority) throws Exception {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (var input = Files.newInputStream(authority)) {
      store.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return context;
  }

  public static void main(String[] arguments) throws Exception {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "warn");
    if (List.of(arguments).contains("lz4")) {
      System.setProperty("datastax-java-driver.advanced.protocol.compression", "lz4");
    }
    var contactPoint = new InetSocketAddress(arguments[0], 9042);
    var builder = CqlSession.builder().addContactPoint(contactPoint).withLocalDatacenter("datacenter1");
    if (System.getenv("FLEET_AUTHORITY") != null) {
      builder.withSslContext(createSslContext(Path.of(System.getenv("FLEET_AUTHORITY"))));
      builder.withAuthCredentials("fleet", System.getenv("FLEET_PASSWORD"));
    }
    try (CqlSession session = builder.build()) {
      for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
        String command = input.nextLine();
        if (command.matches("\\d+")) {
          Fleet fleet = new Fleet(session, Integer.parseInt(command));
          for (int index = 0; index < 20; index++) {
            String vehicle = "truck-" + command + "-" + index;
            fleet.trackVehicle(vehicle);
            fleet.runTransactions(vehicle);
          }
        } else {
          session.execute(command);
        }
        System.out.println("done");
      }
    }
  }
}
