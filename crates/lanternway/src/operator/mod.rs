//! What an operator does away from the server: keys, founding and hand-overs.

mod consent;
mod handover;
mod identity;
mod keys;
mod merge_order;
mod network;
mod orders;
mod passphrase;
mod relay_keys;

use clap::Subcommand;

use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Make, renew and revoke an authority's keys
    #[command(subcommand, after_help = keys::EXAMPLE)]
    Keys(keys::Command),
    /// Make relays' identity keys offline, and renew their signing keys
    #[command(subcommand, after_help = relay_keys::EXAMPLE)]
    RelayKeys(relay_keys::Command),
    /// Assemble and compare network files
    #[command(subcommand, after_help = network::EXAMPLE)]
    Network(network::Command),
    /// Replace an authority, or move it to another address
    #[command(subcommand, after_help = handover::EXAMPLE)]
    Handover(handover::Command),
    /// Set the version of the merge's rules, past an absent authority or back from a faulty one
    #[command(subcommand, after_help = merge_order::EXAMPLE)]
    MergeOrder(merge_order::Command),
    /// Tell an authority that first started after genesis to found the network
    #[command(after_help = orders::FOUND_EXAMPLE)]
    Found(orders::Found),
    /// Tell an authority that has lost its data to go on without the peers that it waits for
    #[command(after_help = orders::GO_ON_EXAMPLE)]
    GoOn(orders::GoOn),
}

pub async fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Keys(command) => keys::run(command, output),
        Command::RelayKeys(command) => relay_keys::run(command, output),
        Command::Network(command) => network::run(command, output),
        Command::Handover(command) => handover::run(command, output).await,
        Command::MergeOrder(command) => merge_order::run(command, output).await,
        Command::Found(options) => orders::found(&options, output),
        Command::GoOn(options) => orders::go_on(&options, output),
    }
}
