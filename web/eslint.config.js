import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: { eqeqeq: "error", curly: "error", "no-var": "error", "prefer-const": "error" },
  },
  { files: ["web/**"], languageOptions: { globals: globals.node } },
];
