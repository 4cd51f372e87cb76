// Numbers and times as people read them.

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const FINE = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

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
  return (Math.abs(value) < 100 ? FINE : WHOLE).format(value);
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
  return `${amount(ms / 1000)} slot-s`;
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function counted(count, noun) {
  return `${amount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} ms */
export function timeOfDay(ms) {
  return new Date(ms).toLocaleTimeString([], {
    hour: "2-digit",
    minute: "2-digit",
    hourCycle: "h23",
  });
}

/** @param {number} ms */
export function moment(ms) {
  return new Date(ms).toLocaleString([], {
    dateStyle: "medium",
    timeStyle: "medium",
    hourCycle: "h23",
  });
}

/** @param {number[]} values */
export function sum(values) {
  return values.reduce((total, value) => total + value, 0);
}
