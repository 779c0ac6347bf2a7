import Foundation

/// Makes a folder for `Options.stateDir` that stays out of backups, which would show the user's guards to whoever keeps them.
///
/// It is in the app's own Application Support, unless `parent` names another place, such as an App Group's container.
public func stateFolder(in parent: URL? = nil) throws -> String {
    let files = FileManager.default
    let support = { try files.url(for: .applicationSupportDirectory, in: .userDomainMask, appropriateFor: nil, create: true) }
    // Outside a sandbox, all apps share that folder.
    let own = Bundle.main.bundleIdentifier ?? ProcessInfo.processInfo.processName
    var folder = try (parent ?? support().appendingPathComponent(own)).appendingPathComponent("Lanternway")
    try files.createDirectory(at: folder, withIntermediateDirectories: true)
    var values = URLResourceValues()
    values.isExcludedFromBackup = true
    try folder.setResourceValues(values)
    return folder.path
}
