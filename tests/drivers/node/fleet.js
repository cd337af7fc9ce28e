// The fleet application for the Apache Node.js driver. docs/reference/drivers.md has its contract.
const assert = require('node:assert/strict');
const fs = require('node:fs');
const readline = require('node:readline');
const { Client, types } = require('cassandra-driver');

const NOTES = 'inspected '.repeat(200);
const statements = Object.fromEntries(
  fs.readFileSync('statements.txt', 'utf8').trim().split('\n').map((line) => line.split(': ')),
);

async function trackVehicle(client, vehicle, day) {
  const execute = (name, params, options) =>
    client.execute(statements[name], params, { prepare: true, ...options });
  const getPosition = (second) => [new Date(second * 1000), { latitude: second + 0.5, longitude: day }, second];
  const depot = { latitude: 47.5, longitude: day };
  const axleLoads = new types.Tuple(7, day);

  await execute('insert_vehicle', [vehicle, depot, ['new'], [1, 2], { oil: 0.5 }, axleLoads, NOTES]);
  await execute('update_vehicle', [['cooled', 'heavy'], [day], 0.25, vehicle]);
  const unlogged = [];
  for (let second = 0; second < 10; second++) {
    await execute('insert_position', [vehicle, day, ...getPosition(second)]);
    unlogged.push({ query: statements.insert_position, params: [vehicle, day, ...getPosition(10 + second)] });
  }
  await client.batch(unlogged, { prepare: true, logged: false });
  const logged = [
    { query: statements.assign_driver, params: ['Zoë', vehicle, day] },
    { query: statements.remove_tags, params: [['new'], vehicle] },
  ];
  await client.batch(logged, { prepare: true });

  assert.deepEqual(
    (await execute('select_vehicle', [vehicle])).rows.map((row) => row.values()),
    [[depot, ['cooled', 'heavy'], [1, 2, day], { fuel: 0.25, oil: 0.5 }, axleLoads, NOTES]],
  );
  const positions = [];
  for await (const row of await execute('select_positions', [vehicle, day], { fetchSize: 7 })) {
    positions.push(row.values());
  }
  assert.deepEqual(positions, Array.from({ length: 20 }, (_, index) => [...getPosition(19 - index), 'Zoë']));
  await execute('delete_positions', [vehicle, day, new Date(5000)]);
  const summary = await execute('summarize_positions', [vehicle, day]);
  assert.deepEqual(summary.first().values().map(Number), [15, 5]);
  const json = await client.execute('SELECT JSON stops FROM fleet.vehicles WHERE id = ?', [vehicle]);
  assert.equal(json.first()['[json]'], `{"stops": [1, 2, ${day}]}`);
}

async function runTransactions(client, vehicle) {
  const execute = (name, params, options) =>
    client.execute(statements[name], params, { prepare: true, ...options });

  assert.equal((await execute('register_vehicle', [vehicle, 'ann'])).wasApplied(), true);
  assert.deepEqual((await execute('register_vehicle', [vehicle, 'bob'])).first().values(), [false, vehicle, 'ann']);
  const transfer = { query: statements.transfer_vehicle, params: ['bob', vehicle, 'ann'] };
  assert.equal((await client.batch([transfer], { prepare: true })).wasApplied(), true);
  assert.deepEqual((await execute('transfer_vehicle', ['eve', vehicle, 'ann'])).first().values(), [false, 'bob']);
  const owner = await execute('select_owner', [vehicle], { consistency: types.consistencies.serial });
  assert.equal(owner.first().owner, 'bob');

  await execute('count_messages', [10, vehicle]);
  const increments = [5, -2].map((count) => ({ query: statements.count_messages, params: [count, vehicle] }));
  await client.batch(increments, { prepare: true, counter: true });
  assert.equal((await execute('select_message_count', [vehicle])).first().received.toNumber(), 13);
}

async function runDay(client, day) {
  const location = await client.metadata.getUdt('fleet', 'location');
  assert.deepEqual(location.fields.map((field) => field.name), ['latitude', 'longitude']);
  const positions = await client.metadata.getTable('fleet', 'positions');
  assert.deepEqual(positions.partitionKeys.map((column) => column.name), ['vehicle', 'day']);
  for (let index = 0; index < 20; index++) {
    await trackVehicle(client, `truck-${day}-${index}`, day);
    await runTransactions(client, `truck-${day}-${index}`);
  }
}

async function main() {
  const security = process.env.FLEET_AUTHORITY && {
    sslOptions: { ca: fs.readFileSync(process.env.FLEET_AUTHORITY), rejectUnauthorized: true },
    credentials: { username: 'fleet', password: process.env.FLEET_PASSWORD },
  };
  const client = new Client({ contactPoints: [process.argv[2]], localDataCenter: 'datacenter1', ...security });
  client.on('log', (level, source, message) => {
    if (level === 'warning' || level === 'error') {
      console.error(`${level} ${source}: ${message}`);
    }
  });
  await client.connect();
  for await (const command of readline.createInterface({ input: process.stdin })) {
    await (/^\d+$/.test(command) ? runDay(client, Number(command)) : client.execute(command));
    console.log('done');
  }
  await client.shutdown();
}

main();
