import org.apache.spark.sql.SparkSession;

/** Runs each argument as a statement of Spark SQL, and prints its rows. */
public class RunSql {
  public static void main(String[] statements) {
    try (SparkSession spark =
        SparkSession.builder().master("local[2]").config("spark.ui.enabled", false).getOrCreate()) {
      for (String statement : statements) {
        spark.sql(statement).collectAsList().forEach(System.out::println);
      }
    } catch (Throwable error) {
      error.printStackTrace();
      System.exit(1);
    }
    System.exit(0); // The connector keeps its session open.
  }
}
