export { type Client, LanternwayError } from "./client.js";
export type { Kind } from "./messages.js";
export type {
  Choice,
  Details,
  Family,
  Hop,
  Keys,
  Options,
  Path,
  Position,
  Reach,
  Refresh,
  Relay,
  Route,
  SharedRandom,
  Split,
  Status,
  Wishes,
  WrongClock,
} from "./wasm/lanternway.js";
