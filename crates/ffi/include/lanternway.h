/* The client of the Lanternway directory. Link with lanternway_ffi.
 *
 * Strings are UTF-8 and end with a zero. Pass each returned string to lanternway_free.
 * Any thread may call any function, but none may be using a client when it is closed.
 * That includes a handler of atexit. A relative state_dir is fixed when the client is opened.
 * The library raises no SIGPIPE, changes no signal handler, and takes none of the host's signals.
 *
 * A client doesn't survive fork. In the child, each function that can give an error does so at once,
 * lanternway_document gives NULL, and lanternway_close does nothing. Open another there.
 *
 * An ANSWER is JSON: either {"ok": VALUE} or {"error": TEXT, "kind": KIND}. The kinds are input, no_list,
 * no_guard, no_relay, proof, no_annex, storage and library. A later release may add kinds, and fields to any
 * value. An unknown field in JSON that is passed in is refused. Ids and keys are base64 without padding. */

#ifndef LANTERNWAY_H
#define LANTERNWAY_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct lanternway_client lanternway_client;
typedef struct lanternway_task lanternway_task;

/* Starts a client, which keeps the list current on a thread of its own.
 *   network    the text of the network file
 *   state_dir  a folder for the guards and the newest lists, or NULL to draw new guards at each start
 *   proxy      socks5h://USER:PASSWORD@HOST:PORT, or NULL to connect directly
 * On failure it returns NULL and, if error isn't NULL, stores the reason there. */
lanternway_client *lanternway_open(const char *network, const char *state_dir, const char *proxy, char **error);

/* The same. It gives an ANSWER, and stores the client, or NULL. options is JSON, and needs network and state_dir:
 *   network, state_dir, proxy  as above, with null for NULL
 *   only                       the URL of a server to ask, and no other
 *   only_from                  a list of the URLs of servers and mirrors to ask, and no others but `mirrors`, even if it is empty
 *   mirrors                    a list of the URLs of mirrors to ask first
 *   tls_roots                  the certificates, in PEM, to recognise mirrors by instead of the system's
 *   first_choice               the URL of a cache to ask first; not with only or only_from
 *   reach                      such as {"family": "ipv6", "ports": [443]}; see lanternway_set_reach
 *   dormant                    true to fetch nothing until told to
 *   whole_lists                true to hold whole lists where relays prove their keys
 *   checks_clock               true to let the authorities settle whether the clock is fast, which shows
 *                              a client with such a clock to them
 *   accepts_undrawn_random     true to let lanternway_responsible_for use a value that wasn't drawn, and
 *                              that a lying authority may have steered */
char *lanternway_open_with(const char *options, lanternway_client **client);

/* Waits up to timeout_ms for a list of a later period than after_period, and gives the status as JSON:
 *   period, digest, stale        the list in use; all null if there is none
 *   proves_keys                  whether each hop must prove its key
 *   upgrade_advice               what the authorities say of this release, or null if they recommend it
 *   clock                        null, or evidence against the clock: offset_ms, which it lacks, and
 *                                settled. Set a clock by it only if settled is true
 *   received_bytes, total_bytes  the download under way; total_bytes is null until it is known
 *   dormant                      see lanternway_set_dormant
 *   error                        why the last download left no usable list, or null
 *   unsaved                      why state_dir couldn't be written, or null
 *   splits                       the lists that the client held while servers held others of the same
 *                                periods, each with period, digest and confirmed; it should be empty */
char *lanternway_wait(const lanternway_client *client, uint64_t after_period, uint32_t timeout_ms);

/* Chooses a path to a destination port, from the first of the client's guards. unreachable is NULL,
 * or the ids or addresses of guards to pass over, with spaces between them.
 * Gives JSON: either error, or guard, middle and exit, each with id, onion_key, addresses, period,
 * capabilities, needs_proof and target. If needs_proof is true, onion_key is null, and id is a stand-in
 * that is good only for unreachable, in that period. lanternway_keys then gives both. */
char *lanternway_path(const lanternway_client *client, const char *unreachable, uint16_t port);

/* The same. needs is NULL, or some of these words with spaces between them:
 *   stable      use only relays that stay up for long, as a long-lived connection should
 *   ipv4, ipv6  the destination has only an address of that family, so the exit needs one too */
char *lanternway_path_with(const lanternway_client *client, const char *unreachable, uint16_t port, const char *needs);

/* An ANSWER with such a path. route is JSON, and needs only port:
 *   port            the destination's
 *   stable          true or false, as above
 *   exit_family     "ipv4" or "ipv6", as above
 *   requiring       a list of the capabilities that every hop must announce
 *   exit_requiring  the same for the exit alone
 *   avoiding        a list of the ids or addresses of guards to pass over
 *   from_guard      the id or first address of a guard that the program keeps by itself
 *   wishes          what the user asks of the relays, for which no new guard is drawn:
 *     excluding     a list of those that may be no hop, each an id, "192.0.2.1:9001", "192.0.2.0/24", a country
 *                   such as "de", or "AS64500"
 *     guard_excluding, middle_excluding, exit_excluding  the same for one position
 *     exit_country  such as "de"
 *     distinct_as   true if no two hops may be in one autonomous system */
char *lanternway_path_for(const lanternway_client *client, const char *route);

/* An ANSWER with one hop. choice is JSON: position ("guard", "middle" or "exit"), port for an exit, and
 * optionally wishes, and apart_from, a list of the ids or first addresses of the path's other relays. */
char *lanternway_choose(const lanternway_client *client, const char *choice);

/* ANSWERs with the relays that paths may use: all, the three guards that the client prefers, and the one
 * with this id or first address, or null. Each has id, onion_key, addresses, flags, weight, version, policy,
 * family, capabilities and second_key. Where relays prove their keys, both keys are null, and id holds
 * only for this list. A true id is then an error of kind input, here and in a route. */
char *lanternway_relays(const lanternway_client *client);
char *lanternway_guards(const lanternway_client *client);
char *lanternway_relay(const lanternway_client *client, const char *name);

/* An ANSWER with the list's period, its shared random value, and whether the authorities have drawn that. */
char *lanternway_random(const lanternway_client *client);

/* An ANSWER with up to count relays that are responsible for key by that value, the first choice first.
 * If the value wasn't drawn, it is an error of kind no_relay, unless accepts_undrawn_random was set. */
char *lanternway_responsible_for(const lanternway_client *client, const uint8_t *key, size_t key_length, uint32_t count);

/* ANSWERs with the network's parameters by name: the positive ones, and those that may be zero or negative. */
char *lanternway_params(const lanternway_client *client);
char *lanternway_int_params(const lanternway_client *client);

/* Checks the key proof that a hop sent for its period. target is that string of the hop; keep it on this
 * machine. If the hop needs no proof, none is read, and proof may be NULL.
 * Gives JSON: either error, which is a failed connection, or the id and the onion_key that the hop must
 * authenticate with, and its second_key or null. Ask for the proof in every handshake. */
char *lanternway_keys(const lanternway_client *client, const char *target, const uint8_t *proof, size_t proof_length);

/* For the program's proxy, while no list is usable. server is the HOST:PORT that the client has asked it for.
 * An ANSWER with the stored guards, of which the first that is reached may connect there. Each has addresses,
 * the period to name in the handshake, and onion_key, which is null where relays prove their keys. It is an
 * error for any server but a directory server, and once the proxy has answered the client. */
char *lanternway_errand_guards(const lanternway_client *client, const char *server);

/* Checks the onion key that the guard at address has authenticated with. Gives an ANSWER. Name server to
 * that guard only if it is no error. */
char *lanternway_accept_errand_guard(const lanternway_client *client, const char *server, const char *address, const char *onion_key);

/* Says what this program can connect to, so that paths start at such a guard: address families and
 * ports, such as "ipv6 80 443". With no family both are allowed, with no port all are, and NULL allows
 * everything again. Gives NULL, or why the text was refused. */
char *lanternway_set_reach(const lanternway_client *client, const char *reach);

/* The signed text of the list in use, or NULL if there is none. Where relays prove their keys, it is the
 * text of the map, which has the same header. */
char *lanternway_document(const lanternway_client *client);

/* The signed text of the list of this period in the status's splits, or NULL if there is none. */
char *lanternway_split_document(const lanternway_client *client, uint64_t period);

/* A dormant client sends nothing. On waking it catches up at once. */
void lanternway_set_dormant(const lanternway_client *client, bool dormant);

/* Copies the MMDB files by which wishes find relays' countries and autonomous systems, in place of any
 * earlier. Either may be NULL, and one file may serve for both. Gives an ANSWER. */
char *lanternway_set_geography(const lanternway_client *client, const uint8_t *countries, size_t countries_length,
                               const uint8_t *systems, size_t systems_length);

/* Shows each new socket of every client in this process to protect, before it connects, as a VPN must. It is
 * called on a client's thread, must not block, and returns whether the socket may be used. NULL ends that. */
void lanternway_protect_sockets(bool (*protect)(uint64_t socket));

/* Replaces the mirrors that the option `mirrors` named. urls is a list in JSON. Gives an ANSWER. */
char *lanternway_set_mirrors(const lanternway_client *client, const char *urls);

/* Has the client add this to the system's time, in place of any earlier offset. Gives an ANSWER, which is
 * an error beyond a century. */
char *lanternway_set_clock_offset(const lanternway_client *client, int64_t offset_ms);

/* Each of these starts a task on the client's thread, and returns at once. The task's ANSWER has:
 *   refresh     period, via, source, wire_bytes and faults. It fetches now, even in a dormant client
 *   refresh_within  the status, within limit_ms. It refreshes, stores what has come, and leaves the client dormant.
 *               If the time ran out, the next call goes on from there. Unless it fails, state_dir isn't locked afterwards
 *   list_after  the status, once a list of a later period is in use
 *   details     each relay's id, nickname, identity_key, contact and bandwidth, from the annex, which it
 *               fetches. Where relays prove their keys, it needs whole_lists
 *   import_list whether the list, which was shipped or carried in, is newer than the one held. It is copied
 *   flush       null, once all is stored, which may take 20 s at most. A dormant client holds no lock afterwards */
lanternway_task *lanternway_refresh(const lanternway_client *client);
lanternway_task *lanternway_refresh_within(const lanternway_client *client, uint32_t limit_ms);
lanternway_task *lanternway_list_after(const lanternway_client *client, uint64_t period);
lanternway_task *lanternway_details(const lanternway_client *client);
lanternway_task *lanternway_import_list(const lanternway_client *client, const uint8_t *text, size_t length);
lanternway_task *lanternway_flush(const lanternway_client *client);

/* Waits up to timeout_ms. Gives the task's ANSWER once, or NULL while it goes on. Only one thread at a
 * time may use a task. It may outlast its client, and then ends with an error. */
char *lanternway_task_wait(lanternway_task *task, uint32_t timeout_ms);

/* All accept NULL. Freeing a task that hasn't ended gives it up. */
void lanternway_task_free(lanternway_task *task);
void lanternway_close(lanternway_client *client);
void lanternway_free(char *text);

#ifdef __cplusplus
}
#endif

#endif
