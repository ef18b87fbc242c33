package cli

import (
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/saltmarsh/weir/internal/server/security"
)

func newCertsCommand(options *globalOptions) *cobra.Command {
	return newGroupCommand("certs", "Manage TLS certificates", newCertsCreateCommand(options))
}

func newCertsCreateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "create NODE[=HOST,...]...",
		Short: "Create a CA and a certificate for each node",
		Long: "Write a directory for each node, to be copied to it and passed to 'weir serve --certs-dir'. Each HOST is a DNS\n" +
			"name or IP address by which clients reach the node; the default is NODE. The CA in --output-dir is created\n" +
			"on the first run and reused afterwards, so the same command adds a node or renews a certificate.",
		Example: "  weir certs create n1=10.0.0.1 n2=10.0.0.2 n3=n3.example.com,10.0.0.3",
		Args:    cobra.MinimumNArgs(1),
	}
	outputDirectory := command.Flags().String("output-dir", "weir-certs",
		"directory for the CA and the nodes' directories")
	validity := command.Flags().Duration("validity", security.DefaultValidity, "lifetime of the nodes' certificates")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		subjects := make([]security.NodeSubject, len(arguments))
		directories := map[string]string{}
		for index, argument := range arguments {
			name, hosts, hasHosts := strings.Cut(argument, "=")
			if !hasHosts {
				hosts = name
			}
			subjects[index] = security.NodeSubject{Name: name, Hosts: strings.Split(hosts, ",")}
			directories[name] = filepath.Join(*outputDirectory, name)
		}
		if err := security.IssueCertificates(*outputDirectory, subjects, *validity); err != nil {
			return err
		}
		certificatePath := filepath.Join(*outputDirectory, security.AuthorityFileName)
		keyPath := filepath.Join(*outputDirectory, security.AuthorityKeyFileName)
		result := map[string]any{"ca_cert": certificatePath, "ca_key": keyPath, "certs_dirs": directories}
		return options.printResult(command, result, func(text *textOutput) {
			text.addRow(certificatePath, "give to clients, as --ca-cert")
			text.addRow(keyPath, "keep secret, and off the nodes")
			for _, subject := range subjects {
				text.addRow(directories[subject.Name], "copy to "+subject.Name+", as --certs-dir")
			}
		})
	}
	return command
}
