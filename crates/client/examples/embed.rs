use lanternway_client::{Client, Network};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let network = Network::load("network.toml".as_ref())?;
    let client = Client::builder(network).state_dir("state").build()?;

    // One refresh now, so that a wrong clock or network file is reported at once.
    let mut directory = client.refresh().await?.directory;
    // From here on, each list is fetched ahead and comes into use at the top of its period.
    tokio::spawn(client.clone().follow());

    loop {
        let path = directory.path(443)?;
        let hops = [path.guard, path.middle, path.exit].map(|relay| relay.id);
        println!("period {}: {hops:?}", directory.period());
        directory = client.directory_after(Some(directory.period())).await;
    }
}
