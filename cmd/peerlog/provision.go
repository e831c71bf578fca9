package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

func newKeygenCommand() *cobra.Command {
	var showsExisting, showsFirst bool
	command := &cobra.Command{
		Use:     "keygen FILE",
		Short:   "Create a private key file and print its public key",
		Example: "  peerlog keygen key.pem\n  peerlog keygen --show key.pem",
		Args:    requireArguments("FILE"),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			privateKey := identity.GeneratePrivateKey()
			if showsExisting || showsFirst {
				privateKey, err = identity.LoadPrivateKey(arguments[0])
			} else {
				err = privateKey.Save(arguments[0])
			}
			if err != nil {
				return err
			}
			key := privateKey.Public()
			if showsFirst {
				key = privateKey.GetFirstKey()
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), key)
			return err
		},
	}
	command.Flags().BoolVar(&showsExisting, "show", false, "print the public key of an existing file")
	command.Flags().BoolVar(&showsFirst, "show-first", false,
		"print the key of an existing file from before any rotation, which names a node's data")
	return command
}

func newInitCommand() *cobra.Command {
	var membersPath, inventoryPath, directory string
	command := &cobra.Command{
		Use:   "init (--members FILE | --inventory FILE) --dir DIR",
		Short: "Create a cluster: a cluster ID, and a directory of configuration for each member",
		Long: `Create a cluster: a cluster ID, and a directory of configuration for each member.

A member with no key in FILE gets a new key.pem. A node with addresses listens on
the port of the first. Copy each directory to its machine and run "peerlog node".
Each voter's directory has a permit.toml, which its first start deletes. Keep no
copy of that file. The cluster starts once all of these voters run.

An inventory lists machines and their node counts instead of members, and gives
DIR one directory for each machine. See docs/inventory.md.`,
		Example: `  cat > members.toml <<EOF
  [[members]]
  name = "voter-1"
  role = "voter"
  addresses = ["127.0.0.1:7100"]

  [[members]]
  name = "admin"
  role = "client"
  read = [""]
  write = [""]
  admin = true
  EOF
  peerlog init --members members.toml --dir cluster`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if (membersPath == "") == (inventoryPath == "") || directory == "" {
				return newUsageError("--dir and either --members or --inventory are required")
			}
			if inventoryPath != "" {
				return initFromInventory(inventoryPath, directory, command.OutOrStdout(), command.ErrOrStderr())
			}
			specs, err := loadMemberSpecs(membersPath)
			if err != nil {
				return err
			}
			clusterID, members, err := node.WriteCluster(directory, specs)
			if err != nil {
				return err
			}
			warnAboutFewFounders(command.ErrOrStderr(), len(members.FilterByRole(membership.RoleVoter)))
			output := command.OutOrStdout()
			fmt.Fprintln(output, "cluster", clusterID)
			for index, member := range members.Members() {
				fmt.Fprintf(output, "%-8s %s %s", member.Role, member.Key, node.GetConfigPath(directory, &member))
				if !specs[index].Member.Key.IsZero() {
					fmt.Fprintf(output, " (needs its %s)", node.KeyFileName)
				}
				fmt.Fprintln(output)
			}
			return nil
		},
	}
	command.Flags().StringVar(&membersPath, "members", "", "TOML `FILE` with one [[members]] table for each member")
	command.Flags().StringVar(&inventoryPath, "inventory", "", "TOML `FILE` with the address, site and node counts of each machine")
	command.Flags().StringVar(&directory, "dir", "", "output `DIR`")
	return command
}

// minSafeFounderCount is the shortest voter list whose quorums tolerate one undetected old disk.
const minSafeFounderCount = 3

func warnAboutFewFounders(output io.Writer, founderCount int) {
	if founderCount < minSafeFounderCount {
		fmt.Fprintf(output, "warning: with %d founding voter(s), an old copy of one disk can start a second history, "+
			"even after more voters are added; found a production cluster with at least %d\n", founderCount, minSafeFounderCount)
	}
}

func loadMemberSpecs(path string) ([]node.MemberSpec, error) {
	members, err := node.LoadMembersFile(path, node.ValidateFoundingMembers)
	return newMemberSpecs(members), err
}

func newMemberSpecs(members []membership.Member) (specs []node.MemberSpec) {
	for _, member := range members {
		specs = append(specs, node.NewMemberSpec(member))
	}
	return specs
}
