//! The fleet application for the `scylla` crate. docs/reference/drivers.md has its contract.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use futures::TryStreamExt;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use scylla::client::session::Session;
use scylla::client::session_builder::SessionBuilder;
use scylla::deserialize::row::DeserializeRow;
use scylla::frame::Compression;
use scylla::serialize::row::SerializeRow;
use scylla::statement::Consistency;
use scylla::statement::batch::{Batch, BatchType};
use scylla::statement::prepared::PreparedStatement;
use scylla::value::{Counter, CqlTimestamp};
use scylla::{DeserializeValue, SerializeValue};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

#[derive(Clone, Copy, Debug, PartialEq, DeserializeValue, SerializeValue)]
struct Location {
    latitude: f64,
    longitude: f64,
}

struct Fleet<'a> {
    session: &'a Session,
    statements: HashMap<String, PreparedStatement>,
}

impl Fleet<'_> {
    async fn write_row(&self, name: &str, values: impl SerializeRow) -> Result {
        self.session.execute_unpaged(&self.statements[name], values).await?;
        Ok(())
    }

    async fn read_rows<Row>(&self, name: &str, values: impl SerializeRow) -> Result<Vec<Row>>
    where
        Row: for<'frame, 'metadata> DeserializeRow<'frame, 'metadata>,
    {
        let mut statement = self.statements[name].clone();
        statement.set_page_size(7);
        let pager = self.session.execute_iter(statement, values).await?;
        Ok(pager.rows_stream()?.try_collect().await?)
    }

    async fn track_vehicle(&self, vehicle: &str, day: i32) -> Result {
        let get_location = |latitude| Location { latitude, longitude: day.into() };
        let get_position = |second: i32| {
            let time = CqlTimestamp(i64::from(second) * 1000);
            (vehicle, day, time, get_location(f64::from(second) + 0.5), second)
        };
        let (depot, notes) = (get_location(47.5), "inspected ".repeat(200));
        let tags = vec!["cooled".to_string(), "heavy".to_string()];
        let mut sensors = BTreeMap::from([("oil".to_string(), 0.5)]);

        let values = (vehicle, depot, vec!["new"], vec![1, 2], &sensors, (7, day), &notes);
        self.write_row("insert_vehicle", values).await?;
        self.write_row("update_vehicle", (&tags, vec![day], 0.25, vehicle)).await?;
        sensors.insert("fuel".to_string(), 0.25);
        let mut unlogged = Batch::new(BatchType::Unlogged);
        for second in 0..10 {
            self.write_row("insert_position", get_position(second)).await?;
            unlogged.append_statement(self.statements["insert_position"].clone());
        }
        self.session.batch(&unlogged, (10..20).map(get_position).collect::<Vec<_>>()).await?;
        let mut logged = Batch::new(BatchType::Logged);
        logged.append_statement(self.statements["assign_driver"].clone());
        logged.append_statement(self.statements["remove_tags"].clone());
        self.session.batch(&logged, (("Zoë", vehicle, day), (vec!["new"], vehicle))).await?;

        let expected = (depot, tags, vec![1, 2, day], sensors, (7, day), notes);
        check_equal(self.read_rows("select_vehicle", (vehicle,)).await?, vec![expected]);
        let positions = (0..20).rev().map(get_position);
        let expected =
            positions.map(|(.., time, location, speed)| (time, location, speed, "Zoë".to_string()));
        check_equal(self.read_rows("select_positions", (vehicle, day)).await?, expected.collect());
        self.write_row("delete_positions", (vehicle, day, CqlTimestamp(5000))).await?;
        check_equal(self.read_rows("summarize_positions", (vehicle, day)).await?, vec![(15_i64, 5)]);
        let text = format!("SELECT JSON stops FROM fleet.vehicles WHERE id = '{vehicle}'");
        let rows = self.session.query_unpaged(text, ()).await?.into_rows_result()?;
        check_equal(rows.single_row()?, (format!(r#"{{"stops": [1, 2, {day}]}}"#),));
        Ok(())
    }

    async fn run_transactions(&self, vehicle: &str) -> Result {
        check_equal(self.read_rows("register_vehicle", (vehicle, "ann")).await?, vec![(true,)]);
        let expected = (false, vehicle.to_string(), "ann".to_string());
        check_equal(self.read_rows("register_vehicle", (vehicle, "bob")).await?, vec![expected]);
        let mut transfer = Batch::new(BatchType::Logged);
        transfer.append_statement(self.statements["transfer_vehicle"].clone());
        let rows = self.session.batch(&transfer, (("bob", vehicle, "ann"),)).await?.into_rows_result()?;
        check_equal(rows.single_row()?, (true,));
        let expected = (false, "bob".to_string());
        check_equal(self.read_rows("transfer_vehicle", ("eve", vehicle, "ann")).await?, vec![expected]);
        let mut select_owner = self.statements["select_owner"].clone();
        select_owner.set_consistency(Consistency::Serial);
        let rows = self.session.execute_unpaged(&select_owner, (vehicle,)).await?.into_rows_result()?;
        check_equal(rows.single_row()?, ("bob",));

        self.write_row("count_messages", (Counter(10), vehicle)).await?;
        let mut increments = Batch::new(BatchType::Counter);
        increments.append_statement(self.statements["count_messages"].clone());
        increments.append_statement(self.statements["count_messages"].clone());
        self.session.batch(&increments, ((Counter(5), vehicle), (Counter(-2), vehicle))).await?;
        check_equal(self.read_rows("select_message_count", (vehicle,)).await?, vec![(Counter(13),)]);
        Ok(())
    }
}

/// Unlike `assert_eq!`, this infers the type of the rows from `expected`.
#[track_caller]
fn check_equal<T: PartialEq + std::fmt::Debug>(actual: T, expected: T) {
    assert_eq!(actual, expected);
}

async fn run_day(session: &Session, day: i32) -> Result {
    // The driver also refreshes every 60 s, and must then keep the tablets that it has learned.
    session.refresh_metadata().await?;
    let state = session.get_cluster_state();
    let keyspace = state.get_keyspace("fleet").ok_or("the keyspace fleet is unknown")?;
    let fields = &keyspace.user_defined_types["location"].field_types;
    assert_eq!(fields.iter().map(|(name, _)| name).collect::<Vec<_>>(), ["latitude", "longitude"]);
    assert_eq!(keyspace.tables["positions"].partition_key, ["vehicle", "day"]);
    let mut fleet = Fleet { session, statements: HashMap::new() };
    for line in std::fs::read_to_string("statements.txt")?.lines() {
        let (name, text) = line.split_once(": ").ok_or("a statement has no name")?;
        fleet.statements.insert(name.to_string(), session.prepare(text).await?);
    }
    for index in 0..20 {
        let vehicle = format!("truck-{day}-{index}");
        fleet.track_vehicle(&vehicle, day).await?;
        fleet.run_transactions(&vehicle).await?;
    }
    Ok(())
}

/// Sends 10 writes every millisecond, whether or not the earlier ones were answered.
async fn stream_writes(session: &Arc<Session>) -> Result {
    let statement = session.prepare("INSERT INTO fleet.vehicles (id) VALUES (?)").await?;
    let mut interval = tokio::time::interval(std::time::Duration::from_millis(1));
    let mut writes = Vec::new();
    for index in 0..5000 {
        if index % 10 == 0 {
            interval.tick().await;
        }
        let (session, statement, id) = (session.clone(), statement.clone(), format!("stream-{index}"));
        writes.push(tokio::spawn(async move { session.execute_unpaged(&statement, (id,)).await }));
    }
    for write in writes {
        write.await??;
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result {
    let level = tracing_subscriber::filter::LevelFilter::WARN;
    tracing_subscriber::fmt().with_max_level(level).with_writer(std::io::stderr).init();
    let arguments: Vec<String> = std::env::args().collect();
    let compression = arguments.iter().any(|argument| argument == "lz4").then_some(Compression::Lz4);
    let mut builder = SessionBuilder::new().known_node(&arguments[1]).compression(compression);
    if let Ok(authority) = std::env::var("FLEET_AUTHORITY") {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(authority)?)?;
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let config = rustls::ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        builder = builder.tls_context(Some(Arc::new(config))).user("fleet", std::env::var("FLEET_PASSWORD")?);
    }
    let session = Arc::new(builder.build().await?);
    for command in std::io::stdin().lines() {
        let command = command?;
        match command.parse() {
            Ok(day) => run_day(&session, day).await?,
            Err(_) if command == "stream" => stream_writes(&session).await?,
            Err(_) => drop(session.query_unpaged(command, ()).await?),
        }
        println!("done");
    }
    Ok(())
}
