/** What the program's thread and the worker say to each other. */

/** What an app would do about a failure. */
export type Kind = "input" | "no_list" | "no_guard" | "no_relay" | "proof" | "no_annex" | "storage" | "library";

export interface Failure {
  kind: Kind;
  message: string;
}

export interface Call {
  id: number;
  method: string;
  args: unknown[];
}

export type Answer = { id: number; value: unknown } | { id: number; failure: Failure } | { fatal: string };
