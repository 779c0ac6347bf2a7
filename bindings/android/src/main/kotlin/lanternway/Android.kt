package lanternway

import android.content.Context
import android.net.VpnService
import java.io.File

/** A folder for [Options.stateDir] that stays out of backups, which would show the user's guards to whoever keeps them. */
fun stateFolder(context: Context): String = File(context.noBackupFilesDir, "lanternway").path

/**
 * Keeps the sockets of all clients in this process out of that service's tunnel.
 *
 * Once the user has revoked the VPN there is no such tunnel, and Android protects no socket. They are then used as they are.
 */
fun protectSocketsBy(service: VpnService) =
    protectSockets(object : SocketProtector {
        override fun protect(socket: Int) = true.also { service.protect(socket) }
    })
