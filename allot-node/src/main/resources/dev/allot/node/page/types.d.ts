// The parts of the API's replies that the page reads. docs/openapi.yaml has them all.

export interface LaneNode {
  weight: number;
  cap?: number;
  paused?: boolean;
  lanes?: Record<string, LaneNode>;
}

export interface Lanes {
  lanes: Record<string, LaneNode>;
  partial?: boolean;
}

export interface Shard {
  shard: number;
  replicas: string[];
  serving: boolean;
}

export interface Status {
  peer: string;
  ready: boolean;
  epoch: number;
  peers: number;
  slots: number;
  slots_in_use?: number;
  lanes: { lane: string; running?: number; waiting?: number; due?: number; suspended?: number }[];
  slots_suspended?: number;
  borrowers: { lane: string; slots: number }[];
  troubles: { peer: string; host: string; what: string }[];
  shards: Shard[];
  waiting_for: string[];
}

export interface Usage {
  from_ms: number;
  step_ms: number;
  lanes: { lane: string; due_ms: number[]; received_ms: number[]; partial?: boolean }[];
  unreachable_shards: number[];
}

export interface LaneWaits {
  lane: string;
  starts: number;
  p50_ms: number;
  p99_ms: number;
}

export interface Waits {
  lanes: LaneWaits[];
  unreachable_shards: number[];
}

export interface Peer {
  id: string;
  address: string;
  host?: string;
  url?: string;
  slots: number;
  state: string;
  labels: string[];
  zone: string;
}

export interface Peers {
  epoch: number;
  peers: Peer[];
}

export interface Ledger {
  minted_ms: number;
  spent_ms: number;
  held_ms: number;
  lanes: Record<string, { spent_ms: number }>;
  holders: { peer: string; role: string; shard?: number; held_ms: number }[];
  unreachable_shards: number[];
}

export interface Result {
  exit_code?: number;
  output: string;
  stderr?: string;
  host?: string;
  peer?: string;
  attempt: number;
  started_at_ms?: number;
  finished_at_ms: number;
  charged_ms: number;
  suspended_ms?: number;
  reason?: string;
}

export interface Task {
  id: string;
  key?: string;
  lane: string;
  job?: string;
  state: string;
  accepted_at_ms: number;
  attempts: number;
  suspended?: boolean;
  peers?: string[];
  result?: Result;
  request?: { command?: string[] };
}

export interface Explanation {
  cause: string;
  message: string;
}

export interface Output {
  attempt: number;
  offset: number;
  bytes: string;
  ended: boolean;
}
