CREATE KEYSPACE fleet WITH replication = {'class': 'NetworkTopologyStrategy', 'datacenter1': 3};

CREATE TYPE fleet.location (latitude double, longitude double);

CREATE TABLE fleet.vehicles (
    id text PRIMARY KEY,
    depot frozen<location>,
    tags set<text>,
    stops list<int>,
    sensors map<text, double>,
    axle_loads tuple<int, int>,
    notes text
);

CREATE TABLE fleet.positions (
    vehicle text,
    day int,
    time timestamp,
    driver text STATIC,
    location frozen<location>,
    speed int,
    PRIMARY KEY ((vehicle, day), time)
) WITH CLUSTERING ORDER BY (time DESC)
    AND compaction = {'class': 'TimeWindowCompactionStrategy', 'compaction_window_unit': 'DAYS'}
    AND default_time_to_live = 86400;

CREATE TABLE fleet.registrations (vehicle text PRIMARY KEY, owner text);

CREATE TABLE fleet.message_counts (vehicle text PRIMARY KEY, received counter);
