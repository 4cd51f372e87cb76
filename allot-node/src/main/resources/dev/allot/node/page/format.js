// Numbers and times as people read them.

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const SMALL = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const FINE = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const LIST = new Intl.ListFormat("en-GB");

const UNITS = [
  { ms: 86_400_000, name: "d" },
  { ms: 3_600_000, name: "h" },
  { ms: 60_000, name: "min" },
  { ms: 1000, name: "s" },
];

/** @param {number} value NaN if it could not be reached, as is any sum that includes it */
export function amount(value) {
  if (Number.isNaN(value)) {
    return "unknown";
  }
  const small = value >= 0.0001 && value < 0.095;
  return (small ? SMALL : Math.abs(value) < 100 ? FINE : WHOLE).format(value);
}

/**
 * @param {number} part
 * @param {number} whole
 */
export function percent(part, whole) {
  return whole > 0 ? `${amount((100 * part) / whole)}%` : "–";
}

/** @param {number} ms */
export function duration(ms) {
  const unit = UNITS.find((each) => Math.abs(ms) >= each.ms);
  return unit ? `${amount(ms / unit.ms)} ${unit.name}` : `${amount(ms)} ms`;
}

/** @param {number} ms */
export function slotTime(ms) {
  const unit = UNITS.slice(1).find((each) => Math.abs(ms) >= each.ms) ?? { ms: 1, name: "ms" };
  return `${amount(ms / unit.ms)} slot-${unit.name}`;
}

/** @param {number} mib */
export function memory(mib) {
  return mib < 1024 ? `${amount(mib)} MiB` : `${amount(mib / 1024)} GiB`;
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function counted(count, noun) {
  return `${amount(count)} ${noun}${amount(count) === "1" ? "" : "s"}`;
}

/**
 * The first few, as in "a, b and 3 more".
 *
 * @param {string[]} items
 */
export function few(items, most = 3) {
  const rest = items.length > most ? [`${amount(items.length - most)} more`] : [];
  return LIST.format([...items.slice(0, most), ...rest]);
}

/** @param {string} words */
export function sentence(words) {
  return `${words.charAt(0).toUpperCase()}${words.slice(1).replace(/\.$/, "")}.`;
}

/** @param {number} ms */
export function timeOfDay(ms) {
  return new Date(ms).toLocaleTimeString([], {
    hour: "2-digit",
    minute: "2-digit",
    hourCycle: "h23",
  });
}

/**
 * The time, after the date unless that is today's.
 *
 * @param {number} ms
 */
export function moment(ms) {
  const date = new Date(ms);
  const today = date.toDateString() === new Date().toDateString();
  const dateStyle = today ? undefined : "medium";
  return date.toLocaleString([], { dateStyle, timeStyle: "medium", hourCycle: "h23" });
}

/**
 * How long it had been when a value was read, so that no timer runs on without the pool. The
 * pool's clock may be ahead of the browser's.
 *
 * @param {number} ms
 * @param {number} readAtMs
 */
export function since(ms, readAtMs) {
  return duration(1000 * Math.max(1, Math.round((readAtMs - ms) / 1000)));
}

/** @param {number[]} values */
export function sum(values) {
  return values.reduce((total, value) => total + value, 0);
}
