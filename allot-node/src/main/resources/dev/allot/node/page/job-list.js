// A table of jobs, with the running ones first, and then those that wait.

import { query, setting } from "./address.js";
import { get } from "./api.js";
import { splitBar } from "./charts.js";
import { amount, duration, moment, sum } from "./format.js";
import {
  absence,
  asOf,
  badge,
  card,
  filterBox,
  jobLink,
  laneLink,
  link,
  matcher,
  note,
  rowLimit,
  showMore,
  table,
} from "./parts.js";

/** @import {Job} from "./types.js" */
/** @import {Column} from "./parts.js" */
/** @import {Source, Sources} from "./sources.js" */

const FIRST_ROWS = 25;
const NEWEST = 100;
const LARGEST_PAGE = 1000;
const SEARCH_AGAIN_MS_PER_PAGE = 4000;
const STATES = /** @type {const} */ ([
  "succeeded",
  "failed",
  "lost",
  "cancelled",
  "running",
  "waiting",
]);

/** @param {Job} job */
export const size = (job) => sum(STATES.map((state) => job[state])) + job.missing;

/** @param {Job} job */
export const finished = (job) => job.succeeded + job.failed + job.lost + job.cancelled;

/** @param {Job} job */
export const unfinished = (job) => job.waiting + job.running;

/** @param {Job} job */
export const unsuccessful = (job) => job.failed + job.lost + job.cancelled - (job.skipped ?? 0);

/** @param {Job} job */
export function stateCounts(job) {
  const { succeeded, failed, lost, running, skipped = 0, held = 0 } = job;
  const [cancelled, waiting] = [job.cancelled - skipped, job.waiting - held];
  return Object.entries({ succeeded, skipped, failed, lost, cancelled, running, held, waiting })
    .filter(([, value]) => value > 0)
    .map(([state, value]) => ({
      name: `${amount(value)} ${state}`,
      colour: state === "waiting" ? "track" : state,
      value,
    }));
}

/** @param {Job} job */
export const progressBar = (job) => splitBar(stateCounts(job), size(job));

/** @param {Job} job */
export function jobBadge(job) {
  switch (job.state) {
    case "unfinished":
      if (job.rerun) {
        return badge("being rerun", "running");
      }
      if (job.running > 0 || job.waiting === 0) {
        const hold = job.held ? ", partly held" : job.on_hold ? ", on hold" : "";
        return badge(`running${hold}`, "running");
      }
      return badge(job.held === job.waiting ? "held" : "waiting");
    case "failed":
      return badge(job.failed + job.lost === 0 && unsuccessful(job) > 0 ? "cancelled" : "failed");
    case "succeeded":
      if (job.rerun) {
        return badge("mended by a rerun", "succeeded");
      }
      return badge(job.skipped === size(job) ? "skipped" : "succeeded");
    default:
      return badge(job.state, "waiting");
  }
}

/** @param {Job} job one that is being rerun has not finished, though its own tasks have */
export const finishedAtMs = (job) => (job.state === "unfinished" ? undefined : job.finished_at_ms);

/**
 * When the job finished, or is likely to.
 *
 * @param {Job} job
 * @param {number} readAtMs
 */
export function finish(job, readAtMs) {
  const [atMs, expectedMs] = [finishedAtMs(job), job.expected_finish_at_ms];
  if (expectedMs === undefined) {
    return atMs === undefined ? undefined : moment(atMs);
  }
  const leftMs = expectedMs - readAtMs;
  const grainMs = leftMs > 60_000 ? 60_000 : 1000;
  return leftMs > 0
    ? `in about ${duration(grainMs * Math.ceil(leftMs / grainMs))}`
    : "any moment now";
}

/** @type {(readAtMs: number) => Column<Job>[]} */
const columns = (readAtMs) => [
  { title: "Job", class: "words", cell: jobLink },
  { title: "Lane", class: "words", cell: (job) => laneLink(job.lane) },
  { title: "State", class: "state", cell: jobBadge },
  { title: "Progress", class: "drawing extra", cell: progressBar },
  {
    title: "Finished",
    class: "number",
    cell: (job) => `${amount(finished(job))} of ${amount(size(job))}`,
  },
  {
    title: "Failed",
    class: "number bad-links",
    cell: ({ job, lane, failed, lost }) =>
      failed + lost > 0 ? link({ job, lane, state: "failed" }, amount(failed + lost)) : 0,
  },
  { title: "Running", class: "number extra", cell: (job) => amount(job.running) },
  { title: "Finish", class: "number extra", cell: (job) => finish(job, readAtMs) ?? "unknown" },
  {
    title: "Submitted",
    class: "number extra",
    cell: ({ accepted_at_ms: atMs }) => (atMs ? moment(atMs) : "unknown"),
  },
];

/**
 * The newest jobs, and as many of the unfinished ones, which may be older.
 *
 * @param {Sources} sources
 * @param {{lane?: string, job?: string}} scope
 * @returns {Source<{jobs: Job[], more: boolean}>}
 */
export function readJobs(sources, scope, most = NEWEST) {
  return sources.read(`jobs?${query(scope)}&${most}`, {
    everyMs: scope.job ? 2000 : Math.max(4000, 4 * most),
    load: async () => {
      const { jobs, more } = await newest(scope, most);
      const open = more ? await newest({ ...scope, state: "unfinished,incomplete" }, most) : null;
      const ids = new Set(jobs.map(({ id }) => id));
      return { jobs: [...jobs, ...(open?.jobs ?? []).filter(({ id }) => !ids.has(id))], more };
    },
  });
}

/**
 * @param {{lane?: string, job?: string, state?: string}} scope
 * @param {number} most
 */
async function newest(scope, most) {
  const limit = String(Math.min(most, LARGEST_PAGE));
  /** @type {Job[]} */
  const jobs = [];
  let after;
  do {
    /** @type {{jobs: Job[], next?: string}} */
    const page = await get(`jobs?${query({ ...scope, limit, after })}`);
    jobs.push(...page.jobs);
    after = page.next;
  } while (after !== undefined && jobs.length < most);
  return { jobs, more: after !== undefined };
}

/**
 * @typedef {object} Search
 * @property {Job[]} jobs
 * @property {Job[]} found those that this pass has come to
 * @property {string} [after] where this pass goes on
 * @property {number} pages
 * @property {boolean} [more] once a pass has ended, whether it left older jobs unread
 */

/**
 * Reads all jobs for those that match, a page at a call, so that it ends when the filter changes.
 *
 * @param {Sources} sources
 * @param {{lane?: string, job?: string}} scope
 * @param {(job: Job) => boolean} matches
 * @param {number} most
 * @returns {Source<Search>}
 */
function searchJobs(sources, scope, matches, most) {
  return sources.read(`jobs?${query({ ...scope, filter: setting("filter") })}&${most}`, {
    everyMs: ({ after, pages }) => (after ? 0 : SEARCH_AGAIN_MS_PER_PAGE * pages),
    load: async (last) => {
      const pass = last?.after ? last : { found: [], pages: 0, after: undefined };
      /** @type {{jobs: Job[], next?: string}} */
      const page = await get(`jobs?${query({ ...scope, after: pass.after })}`);
      const [found, pages] = [[...pass.found, ...page.jobs.filter(matches)], pass.pages + 1];
      if (page.next === undefined || found.length >= most) {
        return { jobs: found, found, pages, more: page.next !== undefined };
      }
      const jobs = last?.more === undefined ? found : last.jobs;
      return { jobs, found, pages, after: page.next, more: last?.more };
    },
  });
}

/**
 * @param {Sources} sources
 * @param {{lane?: string, job?: string}} scope
 */
export function jobList(sources, scope) {
  const most = Math.max(rowLimit("jobs-read", NEWEST), rowLimit("job", FIRST_ROWS));
  const source = readJobs(sources, scope, most);
  const hasText = matcher("filter");
  const matches = (/** @type {Job} */ { job, lane }) => hasText(job) || hasText(lane);
  const search =
    setting("filter") && source.value?.more ? searchJobs(sources, scope, matches, most) : null;
  const searching = search && search.value?.more === undefined;
  const ids = new Set(source.value?.jobs.map(({ id }) => id));
  const jobs = source.value?.jobs
    .filter(matches)
    .concat(search?.value?.jobs.filter(({ id }) => !ids.has(id)) ?? [])
    .sort(
      (one, other) =>
        Math.sign(other.running) - Math.sign(one.running) ||
        Math.sign(unfinished(other)) - Math.sign(unfinished(one)) ||
        (other.accepted_at_ms ?? 0) - (one.accepted_at_ms ?? 0),
    );
  return card(
    "Jobs",
    [asOf(source), filterBox("filter", "Filter jobs")],
    jobs
      ? table("job", columns(source.readAtMs), jobs, {
          key: ({ lane, job }) => `${lane} ${job}`,
          first: FIRST_ROWS,
          none: source.value?.jobs.length
            ? `No job matches${searching ? " so far" : ""}.`
            : "There are no jobs.",
        })
      : absence(source),
    searching && note("Older jobs are still being searched."),
    (search ? search.value?.more : source.value?.more) &&
      note(
        showMore("jobs-read", most),
        search
          ? "Only the newest jobs that match are listed."
          : "Only the newest jobs and the newest unfinished ones are read. Find takes any job's name or id.",
      ),
  );
}
