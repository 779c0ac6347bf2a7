/* The client of the Lanternway directory. Link with lanternway_ffi.
 *
 * Strings are UTF-8 and end with a zero. Pass each returned string to lanternway_free.
 * Any thread may call any function, but none may be using a client when it is closed.
 * That includes a handler of atexit. A relative state_dir is fixed when the client is opened.
 * The library raises no SIGPIPE, changes no signal handler, and takes none of the host's signals.
 *
 * A client doesn't survive fork. In the child, lanternway_wait and the path functions give an error
 * at once, lanternway_document gives NULL, and lanternway_close does nothing. Open another there. */

#ifndef LANTERNWAY_H
#define LANTERNWAY_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct lanternway_client lanternway_client;

/* Starts a client, which keeps the list current on a thread of its own.
 *   network    the text of the network file
 *   state_dir  a folder for the guards and the newest lists, or NULL to keep them in memory
 *   proxy      socks5h://USER:PASSWORD@HOST:PORT, or NULL to connect directly
 * On failure it returns NULL and, if error isn't NULL, stores the reason there. */
lanternway_client *lanternway_open(const char *network, const char *state_dir, const char *proxy, char **error);

/* Waits up to timeout_ms for a list of a later period than after_period, and gives the status as JSON:
 *   period, stale                the list in use; both null if there is none
 *   received_bytes, total_bytes  the download under way; total_bytes is null until it is known
 *   dormant                      see lanternway_set_dormant
 *   error                        why the last download left no usable list, or null
 *   unsaved                      why state_dir couldn't be written, or null
 *   splits                       the lists that the client held while servers held others of the same
 *                                periods, each with period, digest and confirmed; it should be empty */
char *lanternway_wait(const lanternway_client *client, uint64_t after_period, uint32_t timeout_ms);

/* Chooses a path to a destination port, from the first of the client's guards. unreachable is NULL,
 * or the ids of guards to pass over, with spaces between them.
 * Gives JSON: either error, or guard, middle and exit, each with id, onion_key, addresses, period,
 * needs_proof and target. If needs_proof is true, onion_key is null, and id is a stand-in that is good
 * only for unreachable, in that period. lanternway_keys then gives both. */
char *lanternway_path(const lanternway_client *client, const char *unreachable, uint16_t port);

/* The same. needs is NULL, or some of these words with spaces between them:
 *   stable      use only relays that stay up for long, as a long-lived connection should
 *   ipv4, ipv6  the destination has only an address of that family, so the exit needs one too */
char *lanternway_path_with(const lanternway_client *client, const char *unreachable, uint16_t port, const char *needs);

/* Checks the key proof that a hop sent for its period. target is that string of the hop; keep it on this
 * machine. If the hop needs no proof, none is read, and proof may be NULL.
 * Gives JSON: either error, which is a failed connection, or the id and the onion_key that the hop must
 * authenticate with. Ask for the proof in every handshake. */
char *lanternway_keys(const lanternway_client *client, const char *target, const uint8_t *proof, size_t proof_length);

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

/* Both accept NULL. */
void lanternway_close(lanternway_client *client);
void lanternway_free(char *text);

#ifdef __cplusplus
}
#endif

#endif
