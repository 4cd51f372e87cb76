// The parts of the API's replies that the page reads. docs/openapi.yaml has them all.

import type { Actions } from "./actions.js";
import type { Child } from "./dom.js";
import type { Source, Sources } from "./sources.js";

/** What every view is given, unless the status could not be read. */
export interface Pool {
  status: Status;
  /** What the status was read by, which knows its age. */
  source: Source<any>;
  /** It may be missing, or of an earlier epoch than the status. */
  tree: Source<Lanes & { epoch: number }>;
  /** Those of the status before this one. */
  lanesBefore: LaneStatus[];
}

export type View = (sources: Sources, pool: Pool | undefined, actions: Actions) => Child[];

export interface LaneNode {
  weight: number;
  cap?: number;
  paused?: boolean;
  suspend?: boolean;
  preemptible?: boolean;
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

export interface LaneStatus {
  lane: string;
  running?: number;
  waiting?: number;
  due?: number;
  suspended?: number;
  slowed?: number;
  slowed_for?: string[];
  slowed_since_ms?: number;
  held_by?: string;
}

export interface Status {
  peer: string;
  ready: boolean;
  epoch: number;
  peers: number;
  slots: number;
  slots_in_use?: number;
  slots_open?: number;
  lanes: LaneStatus[];
  borrowers: { lane: string; slots: number }[];
  troubles: { peer: string; host: string; what: string; relieved?: boolean }[];
  shards: Shard[];
  waiting_for: string[];
  unavailable?: Peer[];
  returned?: { host: string; address: string; died_at_ms: number }[];
  upgrade?: string;
  risks?: string[];
}

export interface Usage {
  from_ms: number;
  step_ms: number;
  lanes: {
    lane: string;
    due_ms: number[];
    received_ms: number[];
    evicted_ms?: number[];
    lost_ms?: number[];
    partial?: boolean;
  }[];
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
  history?: {
    from_ms: number;
    step_ms: number;
    steps: { starts: number; p50_ms?: number; p99_ms?: number }[];
  };
  unreachable_shards: number[];
}

export interface Peer {
  id: string;
  address: string;
  host?: string;
  url?: string;
  slots: number;
  state: string;
  cordoned?: boolean;
  since_ms?: number;
  labels: string[];
  devices?: Record<string, number>;
  zone: string;
  worker_only?: boolean;
}

export interface Stops {
  stops: {
    id: string;
    host: string;
    address: string;
    stage: string;
    restart: boolean;
    since_ms: number;
    overdue: boolean;
  }[];
  held_by: string[];
  stuck: boolean;
}

export interface Peers {
  epoch: number;
  peers: Peer[];
  gone?: Peer[];
}

export interface Ledger {
  minted_ms: number;
  spent_ms: number;
  held_ms: number;
  lanes: Record<string, { spent_ms: number; partial?: boolean }>;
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
  slowed_ms?: number;
  slowed_for?: string[];
  mean_speed?: number;
  cpu_ms?: number;
  peak_memory_mb?: number;
  evictions?: number;
  output_lost?: boolean;
  reason?: string;
}

export interface Attempt {
  attempt: number;
  host?: string;
  started_at_ms: number;
  ended_at_ms: number;
  exit_code?: number;
  reason?: string;
}

export interface Task {
  id: string;
  cpu_ms?: number;
  memory_mb?: number;
  peak_memory_mb?: number;
  slots?: number;
  memory_limit_mb?: number;
  key?: string;
  lane: string;
  job?: string;
  state: string;
  accepted_at_ms: number;
  position?: number;
  attempts: number;
  suspended?: boolean;
  speed?: number;
  command?: string;
  submitter?: string;
  host?: string;
  started_at_ms?: number;
  earlier_attempts?: Attempt[];
  stdout_file?: string;
  stderr_file?: string;
  cause?: string;
  result?: Result;
  request?: object;
}

export interface TaskPage {
  tasks: Task[];
  next?: string;
  unreachable_shards?: number[];
}

export interface Job {
  lane: string;
  job: string;
  waiting: number;
  running: number;
  succeeded: number;
  failed: number;
  cancelled: number;
  lost: number;
  suspended?: number;
  slowed?: number;
  charged_ms?: number;
  accepted_at_ms?: number;
  finished_at_ms?: number;
  expected_finish_at_ms?: number;
  state: "unfinished" | "incomplete" | "failed" | "unknown" | "succeeded";
  missing: number;
  rerun?: string;
  id: number;
  open_parts: string[];
  rerun_of?: string;
  skipped?: number;
  held?: number;
  on_hold?: boolean;
  time_limit_ms?: number;
  max_running?: number;
  priority?: number;
}

export interface Charges {
  rows: {
    lane: string;
    job?: string;
    submitter?: string;
    tasks: number;
    charged_ms: number;
    cpu_ms: number;
  }[];
  unreachable_shards: number[];
}

export interface Explanation {
  cause: string;
  message: string;
}
