// Made-up replies for a pool of 4,000 peers, with 1,000 lanes in 50 teams.

/** @import {Lanes, Ledger, Peers, Status, Usage, Waits} from "../../allot-node/src/main/resources/dev/allot/node/page/types.js" */

const STEP_MS = 60_000;

/** @param {number} length */
const upTo = (length) => Array.from({ length }, (_, index) => index);

const leaves = upTo(1000).map((index) => {
  const team = Math.floor(index / 20);
  const due = 350 / (team + 1);
  return {
    lane: `team-${team}/lane-${index % 20}`,
    due,
    running: Math.round(due) - (index === 21 ? 40 : 0),
    waiting: index * 20,
    suspended: 0,
    ...(index === 21 && { held_by: "memory" }),
    ...(index === 1 && { slowed: 350, slowed_for: ["team-2/lane-0"], slowed_since_ms: Date.now() }),
  };
});

const members = upTo(4000).map((index) => ({
  id: `peer${index}`,
  address: `10.0.${index >> 8}.${index & 255}:7001`,
  host: `node-${index}`,
  slots: 8,
  state: index % 800 === 799 ? "suspect" : index % 500 === 7 ? "draining" : "up",
  labels: index === 1234 ? ["<b>gpu</b>"] : [],
  zone: `zone-${index % 4}`,
}));

const teamLanes = Object.fromEntries(upTo(20).map((lane) => [`lane-${lane}`, { weight: 1 }]));

/** @type {{lanes: Lanes, status: Status, usage: Usage, waits: Waits, peers: Peers, ledger: Ledger}} */
export const LARGE_POOL = {
  lanes: {
    lanes: Object.fromEntries(
      upTo(50).map((team) => [
        `team-${team}`,
        { weight: Math.round(1000 / (team + 1)), lanes: teamLanes },
      ]),
    ),
  },
  status: {
    peer: "peer0",
    ready: true,
    epoch: 9000,
    peers: members.length,
    slots: 8 * members.length,
    slots_in_use: leaves.reduce((slots, lane) => slots + lane.running, 0),
    lanes: leaves,
    shards: upTo(64).map((shard) => ({
      shard,
      replicas: [0, 1, 2].map((seat) => `peer${shard * 60 + seat}`),
      serving: shard !== 13,
    })),
    unavailable: members.filter((peer) => peer.state !== "up"),
    waiting_for: ["shard 13 waits for a disk"],
    borrowers: [0, 1, 2, 3, 4].map((index) => ({ lane: leaves[index].lane, slots: 9 - index })),
    troubles: [
      { peer: "peer9", host: "<b>host9</b>", what: "cannot start commands: no space" },
      { peer: "peer10", host: "host10", what: "is avoided for some work", relieved: true },
    ],
  },
  usage: {
    from_ms: Date.now() - 60 * STEP_MS,
    step_ms: STEP_MS,
    lanes: leaves.map(({ lane, due }) => ({
      lane,
      due_ms: upTo(60).map(() => due * STEP_MS),
      received_ms: upTo(60).map((step) =>
        lane === "team-31/lane-4" && step >= 30 ? 0 : due * STEP_MS,
      ),
    })),
    unreachable_shards: [13],
  },
  waits: {
    lanes: leaves.map(({ lane }) => ({ lane, starts: 9, p50_ms: 8, p99_ms: 4096 })),
    unreachable_shards: [],
  },
  peers: { epoch: 9000, peers: members },
  ledger: {
    minted_ms: 9e12,
    spent_ms: 8e12,
    held_ms: 4000 * 3e8,
    lanes: Object.fromEntries(leaves.map(({ lane, due }) => [lane, { spent_ms: due * 2.5e8 }])),
    holders: members.map(({ id }) => ({ peer: id, role: "worker", held_ms: 3e8 })),
    unreachable_shards: [],
  },
};
